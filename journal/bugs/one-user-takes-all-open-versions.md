# One user's ensemble took all open versions

- **Found by:** a tester (a model).
- **How it showed:** With 1,024 versions of one user open, every other user's checkpoint was refused in an empty buffer.
- **Cause:** The limit was one count for the whole cluster.
- **Fix:** At the limit, only a user who has an equal share of it is refused. The second user can open 512 and the third 341, so the sum stays bounded.
- **Not chosen:** To let a version beyond its share wait. One thread that begins all of an ensemble's versions would wait for ever.
- **Test:** `OneUsersOpenVersionsLeaveAnotherAShareOfTheLimit` in `tests/unit/commit/standstill_test.cpp`.
