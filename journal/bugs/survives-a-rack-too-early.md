# Status claimed to survive a rack that had three of the catalog's seats

- **Found by:** a tester (a model), as O19 (`survives-a-rack-too-early`).
- **How it showed:** Just after a member had moved to another rack, status and `cairn wait` were content. Without that rack, `newest` exited 6.
- **Cause:** Status took the domains from the map, and the catalog's word that its seats were right. The catalog learns of a move only when the map is on disk.
- **Fix:** Status counts the seats in each of the map's domains, and is healthy only if a quorum is outside every one.
- **Test:** `test_status_claims_no_rack_while_one_has_three_seats`, which holds up the map's sync.
- **Cost:** None.
