if(TARGET base_test)
  target_link_options(base_test PRIVATE LINKER:--wrap=_ZNSt6thread6detachEv)
endif()
