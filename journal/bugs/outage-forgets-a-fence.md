# The loss of every catalog forgets a fence that the archive lacks

- **Found by** a developer (a model), on reading [the fix that logs fences](lost-catalogs-forget-a-fence.md): `outage-forgets-a-fence`.
- **How it shows.** A job takes a run over in an outage of the archive, or within a minute before every disk is lost. After `recover`, the old job saves again.
- **Cause.** Only the lost disks knew of the fence.
- **Still open.** The recovery is given the very same archive and empty disks as if nobody had taken the run, and then the old job must be able to go on. So only a claim that waits for the archive would mend it,
  and no job could then restart in an outage. An entry for each fence at once would shorten the minute but not end it, at one more entry for every launch; that was not tried.
