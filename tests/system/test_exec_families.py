"""Each call that can exit, list, change a file or order ranks has a hook, or is known to need none."""

import re
import subprocess
from pathlib import Path

import pytest

from exec_support import Site, compiled, preloadable
from faults.cluster import BIN, Cluster

pytestmark = preloadable

FLAGS = ["--match", "chk", "--end", "done"]

# The C library's calls that are in question.
FAMILIES = ("exit|Exit|exec|abort|daemon|spawn|fork|system|dir|dents|ftw|fts|glob|wordexp|open|creat|trunc|"
            "renam|link|remove|write|sync|fallocate|mk|chmod|chown|utime|xattr|close|"
            "splice|sendfile|copy_file|seek")
HARMLESS_IN_C = {
    "no header declares it": "_IO_.*|__(v?fork|open|open64|close|lseek|write|pwrite64)|llseek",
    "it runs the handlers of exit, and the library has two": "exit|pthread_exit|thrd_exit",
    "it is a crash, and no job takes it for a success": "abort",
    "it only registers a handler": ".*at_?(quick_)?exit.*|on_exit|.*atfork",
    "a child's files are real, and the census finds them":
        "v?fork|forkpty|popen|pclose|(posix|pidfd)_spawn.*",
    "it makes a real file, which the census finds, or a folder": "(__x)?mknod(at)?|mkfifo(at)?|mkd?temp",
    "it ends in a hooked call": "fwrite(_unlocked)?|fcloseall|fopencookie",
    "it yields no name": "(fd)?opendir|(close|rewind|seek|tell|f?ch)dir|dirfd|fts(64)?_(open|close|set)|"
                         "globfree(64)?|glob_pattern_p|dirname|get_current_dir_name",
    "it fails on a checkpoint's name or descriptor": ".*xattr|__readlink(at)?_chk|vmsplice|eventfd_write",
    "it needs a handle, a mount or a mapping, and none is given": "open_by_handle_at|open_tree|fsopen|msync",
    "it has nothing to do with such files":
        "(__)?(pthread|res|rpc|mq|cyg)_.*|(argz|envz|sem|shm|iconv|pidfd|process_vm|thrd|tss)_.*|"
        "(auth|clnt|svc|xdr|dl|cat|hcreate|epoll|timer|rexec).*|re_exec|regexec|mktime|(open|close)log|"
        "fmemopen|open_w?memstream|openpty|posix_openpt|memfd_create|create_module"}
# All of MPI's are in question.
HARMLESS_IN_MPI = {
    "it is local":
        "(Type|Group|Info|T|Op|Errhandler|Error|Add|Aint|Attr|Keyval|Status|Grequest|Request|Message)_.*|"
        "(Unp|P)ack.*|.*_(c2f|f2c|errhandler|keyval|attr)|(Comm|File|Win)_get_.*|(Comm|Win)_set_name|"
        "Get_(address|count|elements.*|.*version|processor_name)|Address|(Alloc|Free)_mem|Buffer_.*|"
        "Comm_(compare|free|group|rank|remote_.*|size|test_inter)|Cart_(coords|get|map|rank|shift)|"
        "(Cartdim|Graphdims)_get|Graph_(get|map)|.*_neighbors(_count)?|Dims_create|Topo_test|Finalized|"
        "Initialized|Is_thread_main|Query_thread|Pcontrol|Reduce_local|Register_datarep|Wtick|Wtime|"
        "(Open|Close)_port|File_seek|Win_(attach|detach|shared_query)",
    "it tells nothing until MPI_Start": ".*_init",
    "it only hears, or ends what a hooked call began":
        "(Test|Wait).*|Cancel|I?[Pp]robe|Parrived|Lookup_name|Get|Rget|"
        "Win_(lock.*|start|test|wait)|File_.*_end",
    "it is one rank's, and ends in hooked calls of the C library": "File_(i?read|iwrite)(_at)?|File_delete",
    "a program that never calls MPI_Init is stopped": "Session_.*"}


def calls_in(library: object) -> set[str]:
    path = subprocess.check_output(["cc", f"-print-file-name={library}"], text=True).strip()
    symbols = subprocess.check_output(["nm", "-D", "--defined-only", path], text=True)
    return set(re.findall(r"(?m) [TWi] (\w+)(?:@+GLIBC_[\d.]+)?$", symbols))


def unexplained(calls: set[str], harmless: dict[str, str], form: str = "{}") -> list[str]:
    assert len(calls) > 200
    known = re.compile(form.format("|".join(harmless.values())))
    hooks = calls_in(BIN.parent / "lib/cairn/exec/libcairn-exec.so")
    return sorted(call for call in calls - hooks if not known.fullmatch(call))


def test_the_list_of_the_c_librarys_calls_is_whole() -> None:
    calls = {call for call in calls_in("libc.so.6") if re.search(FAMILIES, call)}
    assert unexplained(calls, HARMLESS_IN_C) == []


@pytest.mark.parametrize("library", ["libmpich.so.12", "libmpi.so.40"])
def test_the_list_of_mpis_calls_is_whole(library: str) -> None:
    calls = {call for call in calls_in(library) if re.match("P?MPI_[A-Z]_?[a-z]", call)}
    assert unexplained(calls, HARMLESS_IN_MPI, "P?MPI_({})(_c)?") == []


def test_every_listing_shows_the_programs_names(shared: Cluster, run: str, tmp_path: Path) -> None:
    site = Site(shared, run, tmp_path / "job")
    program = compiled(site, "listings")
    plain = Site(shared, run, tmp_path / "plain").launch(1, program)
    lines = site.exec(1, FLAGS, program).splitlines()
    assert sorted(line for line in lines if "the first checkpoint" not in line) == sorted(plain.splitlines())
    assert plain.count(" found ") > 20
    other = Site(shared, run + "-words", tmp_path / "words")
    assert "wordexp: this call cannot list" in other.exec(1, FLAGS, program, "chk/*", succeeds=False)


@pytest.mark.parametrize("mpi", ["mpich", "openmpi"])
def test_rare_calls_tell_sizes(shared: Cluster, run: str, tmp_path: Path, mpi: str) -> None:
    site = Site(shared, run, tmp_path / "job", mpi)
    site.exec(2, ["--match", "chk", "--end", "chk"], compiled(site, "rare_calls"))
    assert site.files(1) == {"chk": b"ab" * 5}
