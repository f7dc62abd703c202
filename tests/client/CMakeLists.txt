fairfetch_tests(client ff_table ff_cluster)
add_dependencies(client_tests fairfetch)

add_library(no_heap MODULE preloaded/no_heap.cpp)
add_library(hog MODULE preloaded/hog.cpp)
target_compile_options(hog PRIVATE -fno-builtin)
add_dependencies(client_tests no_heap hog)
target_compile_definitions(client_tests PRIVATE
  NO_HEAP="$<TARGET_FILE:no_heap>" HOG="$<TARGET_FILE:hog>")
