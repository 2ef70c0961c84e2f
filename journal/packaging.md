# Packages, and formats for keeps

## etcd in the Debian package

| Option | Result |
|---|---|
| Depend on `etcd-server` | Debian starts a package's service, and this one is an etcd that any local user can write to |
| The same, and mask that service | Too late: it has started before our scripts run. It would also stop a site's own etcd |
| Carry a copy in `/usr/lib/cairn` | Chosen. It costs a rebuild for etcd's updates. It also fixes the version against which the catalog's guard was checked |

The package neither enables, starts nor restarts the node. Debian's default, a restart on upgrade, would take down all
nodes of a cluster at once. With that turned off, debhelper also stopped generating the stop on removal, so `prerm` has it.

There is one package, not four: a site puts the same one on every host. lintian's three warnings about that are overridden.

## The unit and its file

`cluster.toml` has mode 0600, and after `scp -p` as root the user `cairn` cannot read it. A group-readable file would not
survive that copy either. `LoadCredential` would move the file, and with it the base of its relative paths. So the unit
runs `chown` first. The folder stays root's, so the service cannot swap the file for a link.

## What was tried

- In a minimal debootstrap root, the bundle ran the main job as `nobody` before anything was installed. Then apt installed
  the package, which brought in no etcd, and it ran the main job as `cairn`.
- Under a real systemd, in an emulated VM: the unit is skipped without a configuration, starts from a file that root owns,
  serves with three other nodes, drains to a directory, and comes back after `kill -9`. Four nodes were too much for the
  emulator on a busy host: `cairn bench` timed out there, health did not return within a minute of a restart, and an upgrade
  of the package had not ended when the VM was stopped. With one node, an upgrade left it running and a removal stopped it.
- The manual's path, with the bundle and the trial archive, on six network namespaces. It showed that `cairn init` still said
  to give users `client.toml`, which by then held an administrator's credential.

## The sample of stored formats

A catalog remembers its members' addresses, so the sample's cluster cannot take free ports as other tests do. It uses its own
loopback addresses, under a lock. Its secret is left out and drawn anew, which works because the certificates are derived at
each start. etcd's four logs are 64 MB each, nearly all zeros; the whole sample is about 230 kB as a sparse tar in xz.

The expected digests come from the writer's memory and are stored in the sample. So a fault that was already there when it was
written shows, and the writing program may change.

Every format had a unit test that its parser refuses a newer one. Testing the same through the commands found four places
where the caller then did harm:

| A newer | What happened |
|---|---|
| Shard header | The scan took it for a torn write, and cut or deleted the file |
| Note of a committed version | It was deleted as damaged |
| Catalog record | The nodes refused it, so `cairn recover` took the catalog for lost and went on to replace it |
| Record in the log | `cairn recover` gave up the old catalog before it met the record, and then waited for one that could never be filled |

The first two were seen in the code while writing the test, and the last two when it ran.
