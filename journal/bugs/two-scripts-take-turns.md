# Two scripts outside a batch job can save into one run in turn

Found by a tester (a model). Its script was `two-scripts-take-turns`.

**How it shows.** Two scripts run `cairn save RUN next DIR --step N` with no `--job`, and their steps rise in turn: 200, 250, 300, 350. All saves succeed.

**Cause.** Such a command has a new token each time, so only its step is judged.

**Why no guess can tell.** One script that writes its checkpoints to two folders in turn runs the same commands, with the same arguments, environment, user, parent and session as the two do in the script that shows this.
Its saves must succeed. Any rule that stops the two therefore stops it.

**Rejected.** Naming a job by its folder, by a file that `restore` leaves, or by its shell each stops such a script. So does `--history check` as the default, which would refuse the second save of every script that gives no `--job`.

**Fix.** That cost is now accepted. `check` is the default everywhere, and outside a batch job a step under `next` exits 2 without `--job` or `--history`. So a script is told at its first save, and not at its second.

**Test.** `test_of_two_jobs_in_turn_one_goes_on` and `test_a_script_that_saves_steps_says_which_job_it_is`.
