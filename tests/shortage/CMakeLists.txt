fairfetch_tests(shortage ff_client ff_cluster)
add_dependencies(shortage_tests fairfetch)
# See shortage.cpp.
target_link_options(shortage_tests PRIVATE
  LINKER:--wrap=malloc,--wrap=realloc,--wrap=mmap,--wrap=socket)
if(FAIRFETCH_SANITIZE STREQUAL thread)  # That part of it would define operator new too.
  target_link_options(shortage_tests PRIVATE -fno-sanitize-link-c++-runtime)
endif()
