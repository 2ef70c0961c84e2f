#include "node/identity/start_rule.hpp"

#include "base/limits.hpp"

namespace cairn::node {
namespace {

// A folder on a bare mount point looks like one on a new disk, and the mount would hide whatever it took.
// Parity covers only so many of those, this one included.
Decision judge_blank(const Evidence& evidence) {
  if (evidence.recovering) return Decision::serve;
  if (!evidence.census) return Decision::ask_census;
  const Census& census = *evidence.census;
  // A node that is new to the cluster has no disk that could be missing.
  if (census.served && !census.met_self) return Decision::serve;
  if (census.doubted < Protection::least_parity)
    return census.met_any ? Decision::serve_as_replacement : Decision::serve;
  if (!census.met_any) {
    if (!evidence.archive) return Decision::ask_archive;
    if (evidence.archive == ArchiveSays::unused) return Decision::serve;
    // Unless the nodes have an older cluster, for which it replaces a lost archive.
    if (evidence.archive == ArchiveSays::unused_by_other)
      return census.any_named ? Decision::serve : Decision::refuse_founding;
    if (evidence.archive == ArchiveSays::nothing) return Decision::await_nodes;
  }
  return census.blank < Protection::least_parity ? Decision::await_nodes : Decision::await_operator;
}

// The archive's word is best, since it also shows a wrong url. While it cannot tell, the other nodes do.
Decision judge_named(const Evidence& evidence) {
  if (!evidence.archive) return Decision::ask_archive;
  const ArchiveSays archive = *evidence.archive;
  if (archive == ArchiveSays::own) return Decision::serve;
  if (archive == ArchiveSays::stranger) return Decision::refuse_archive;
  if (!evidence.votes) return Decision::ask_votes;
  const Votes& votes = *evidence.votes;
  // Another cluster's leftovers would agree with each other too.
  if (evidence.marks == Marks::lost && !votes.one_serves && !evidence.recovering)
    return Decision::await_confirmation;
  const bool differs = archive == ArchiveSays::backup || archive == ArchiveSays::older;
  if (differs ? votes.most_of_all : votes.most_who_answer) return Decision::serve;
  // Too few folders are left to be most. That takes the operator's word, and the catalog's for an archive.
  const bool fits = archive == ArchiveSays::empty || archive == ArchiveSays::backup ||
                    (archive == ArchiveSays::older && votes.one_serves);
  return evidence.recovering && votes.any_nameless && votes.unopposed && fits ? Decision::serve
                                                                              : Decision::await_confirmation;
}

}  // namespace

Decision judge_start(const Evidence& evidence) {
  if (evidence.marks == Marks::foreign) return Decision::refuse_marks;
  if (evidence.for_job && evidence.marks != Marks::own) return Decision::refuse_used_folder;
  if (evidence.mounted != Mounted::yes) return Decision::await_mount;
  if (evidence.for_job || evidence.contents == Contents::nameless) return Decision::serve;
  return evidence.contents == Contents::blank ? judge_blank(evidence) : judge_named(evidence);
}

}  // namespace cairn::node
