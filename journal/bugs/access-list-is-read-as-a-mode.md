# A file's access list was read as a plain mode

- **Found by** a tester (a model): `add-opens-the-secret-to-a-group` and `restore-reads-a-mask-as-the-group`.
- **How it showed.** After `cairn add`, the whole group of `cluster.toml` could read the secret, and the one user in its list could not. A block that `restore` put over such a file did the same. A user whom a saved file's list shut out could read it after a restore.
- **Cause.** With a list, the group's bits of `st_mode` are its mask. Three places copied modes, each in its own way. Only `save` knew of lists, and it heeded only the group's entry, though a named entry can also take rights away.
- **Rule.** No command widens who can use a file.
- **Fix.** `base/file_rights` is the one place. A file that replaces another gets its list, and loses one that it inherited from the folder. A saved mode has only the rights that hold for everyone who falls into that class once the list is gone.
- **Weighed.** Saving the lists needs a new format, and their numeric IDs mean other people at another site. Removing the list that a *saved* file inherits from its new folder would shut colleagues out of a project's folder at each restart. A default list is the order of that folder's owner for every new file, and `tar` and `rsync -p` follow it too. The saved group's bits still mask it.
- **A wrong step.** The first draft changed a program's group in order to keep its set-group-ID bit. `test_a_program_does_not_come_to_run_as_its_restorer` forbids that. The bit is now set last, and only if the owner or group came out as saved.
- **Tests.** `test_an_edit_keeps_who_may_read_the_files`, `test_a_block_has_the_access_list_of_the_file_it_replaces`, `test_one_whom_a_saved_list_shut_out_stays_out`.
- **Cost.** `save` asks for the list of every file that is not private, which is one more system call for a file of mode 644.

## A second tester (a model) broke it in four ways

| How | Mend |
|---|---|
| One read-only guest in a project's list took the group's right to write, since any named user might be a member. That was new | A named user who may read narrows the group only if this host knows them as its member |
| A saved file from which `setfacl -b` had removed a guest inherited that guest again | It gets the list of the file that it replaces, or none, as a block does |
| `save` failed without `/proc`. That was new | Only a path beyond `PATH_MAX` goes through `/proc` |
| A directory archive took the mask of `.Uploads` for a wish to share with the group | It uses `mode_within` |

The tests are `test_a_restore_in_a_projects_folder_changes_no_rights` and `test_a_list_for_one_user_opens_no_archive_to_the_group`. The case without `/proc` was checked only by the tester's script.
