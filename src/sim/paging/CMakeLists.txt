pagelend_library(pagelend_sim_paging pagelend_sim_trials pagelend_heap)
# The daemon's own code makes these calls, and system_calls.cc passes them to the fake kernel.
foreach(call ioctl preadv2 eventfd eventfd_read eventfd_write epoll_create1 epoll_ctl epoll_wait)
  target_link_options(pagelend_sim_paging INTERFACE LINKER:--wrap=${call},--undefined=__wrap_${call})
endforeach()
