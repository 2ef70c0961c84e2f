# Work that keeps failing

## The problem

Drains, mends and checks each had a few places. Each had learnt to let failing work give way, up to a second bound that kept the tries from swamping the nodes.
Testers (models) reached every one of those bounds (`bugs/failing-work-keeps-its-place.md`).

| Option | Verdict |
|---|---|
| Larger bounds | The same bug, later |
| Drop failing work, and start it again in turn, as sweeps do | A drain must stay, or later versions no longer know that they may pass it. Each set would need its own queue |
| **Bound the tries, and not the work** | Chosen. It fits in `Spread`, which all of them use |

## The rule

Work that has failed holds no place. All failing work of one kind shares about 16 tries at a time: each rests for the length of its last try, times their number, over 16.
That needs no queue, and with fewer than 16 nothing changes. None rests for longer than it has been failing, so one lost request costs no wait behind a thousand hopeless mends.

Work *keeps* failing once a portion has failed on two nodes in a row, and a retry never goes to the same node. Only then does it clear `healthy`, and does a drain give its place to other runs.
It still holds one against its own run, or an outage would start a run's whole backlog.

A try that hangs never fails. `Spread::move_on_after` gives the next node twice as long, for both the search for a loan and the read-back, which had a timer each.
A check that is merely slow stops counting among the 8 of its kind after 10 s, but counts among 32, since it holds threads.

## What it costs

In a long outage the oldest versions of every run are started, so they all go side by side when it ends, and not four runs at a time.
Sweeps keep their own turns as well, because those that are held back run no task that could fail.

## The coordinator's own checks

The checks of a rule's stand-ins, of its fallback and of exposed restart points each began anew after a failure, on a timer of their own. So none could keep failing, and `status` never saw them.
They now ask through `Evidence::passes`, which leaves the failing check to `Spread`. A client's request for the same version begins it again, since that needs a fresh answer.
