# The recorded check of release 0.7.0

## The question for many machines

One machine cannot hold 64 nodes with their own kernels, disks and links. Do the promises hold among 64 real hosts, with both parities, when hosts lose their power one at a time and all at once, and when the network parts them? And does a chain of jobs on those hosts name what a power cut took?
A rehearsal of the scripts takes 5 machines, and the run itself 68.
