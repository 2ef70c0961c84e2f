# A restore lost modes, or gave one group's rights to another

- **Found by** a tester (a model): F7, F12, F13, F18; `put-on-base-opens-private-file`, `killed-restore-loses-folder-modes`, `restore-into-team-folder`, `restore-opens-to-another-group`.
- **Showed** as a private file of mode 644, folders of mode 700, data open to the restorer's group, and a team's folder that stayed incomplete.
- **Causes:** a block of another size dropped its file's properties. Folders got their modes after all moves. Modes were copied without their group. Setting the times of another's folder was an error.
- **Fix:** a block keeps the properties of the file that it replaces, and a folder moves with its mode. `set_mode` is the one rule for groups, also for a mode such as 604. Another user's times are left, and their unfinished restore is refused before any change.
- **Tests:** `test_restore_rights.py`; `Place.AFolderHasItsModeAsSoonAsItHasMoved`.
- **Cost:** a folder that exists with another group loses that group's right to read, if the saved one was not open to all.
