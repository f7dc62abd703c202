fairfetch_tests(client ff_client ff_runtime)
add_dependencies(client_tests fairfetch)

add_library(no_heap MODULE preloaded/no_heap.cpp)
add_dependencies(client_tests no_heap)
target_compile_definitions(client_tests PRIVATE NO_HEAP="$<TARGET_FILE:no_heap>")
