! On a cluster that has lost every node's folder.
program recovery
  use checks
  implicit none
  type(cairn_cluster_status) :: status
  type(cairn_recover_report) :: report

  call cairn_connect(store)
  call cairn_status(store, status)
  call check(size(status%nodes) == 4 .and. all(status%nodes%needs_recovery), 'nodes that need recovery')
  call check(.not. any(status%nodes%leaving), 'nodes that stay')
  call cairn_recover(store, report)
  call check(report%rebuilt_catalog .and. size(report%lost_versions) == 0, 'a new catalog')
  call check(index(report%unknown, 'may be missing') > 0 .and. len(report%log_gap) == 0, 'what is unknown')
end program
