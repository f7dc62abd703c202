fairfetch_tests(shortage ff_client ff_local)
add_dependencies(shortage_tests fairfetch)
# See shortage.cpp.
target_link_options(shortage_tests PRIVATE
  LINKER:--wrap=malloc,--wrap=realloc,--wrap=mmap,--wrap=socket)
