# Two torchrun worlds shared srun's token

- **Found by:** a tester (a model), on the work for 0.4.0.
- **How it showed:** Under `srun -n 2 torchrun --standalone --nproc-per-node 2`, a version had one part of each world.
- **Cause:** A worker whose rank and count happened to equal its task's took the task's token.
- **Fix:** torchrun's workers take no token from outside, as the manual says.
- **Test:** `TorchrunsWorkersDoNotTakeTheTokenOfTheirTask` in tests/unit/client/launcher_test.cpp.
- **Cost:** None against 0.3.0.
