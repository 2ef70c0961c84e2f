# One split particle used up AMReX's IDs

- **Found by:** a tester (a model), as `amrex-split-particle-uses-up-ids`.
- **How it showed:** The third new particle after each restart ended the job.
- **Cause:** The greatest ID counted as the last one used, though the top five are marks.
- **Fix:** Marks are left out, also when reading what 0.5.0 saved.
- **Test:** `TheMarkOfASplitParticleUsesUpNoIds`.
