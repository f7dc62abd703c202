fairfetch_tests(mapping ff_mapping ff_cluster)
add_dependencies(mapping_tests fairfetch)

# What the tests of `fairfetch run` run. A sanitizer would replace malloc as well.
add_executable(far_program programs/far_program.cpp programs/kernel_cases.cpp
  programs/memory_cases.cpp programs/process_cases.cpp programs/race_cases.cpp
  programs/call_cases.cpp programs/overlap_cases.cpp programs/reuse_cases.cpp)
add_executable(confine programs/confine.cpp)
add_library(far_plugin MODULE programs/plugin.cpp)
add_dependencies(far_program confine far_plugin)
target_compile_definitions(far_program PRIVATE PLUGIN="$<TARGET_FILE:far_plugin>")
foreach(target far_program confine far_plugin)
  target_compile_options(${target} PRIVATE -fno-sanitize=all -fno-builtin)
  target_link_options(${target} PRIVATE -fno-sanitize=all)
endforeach()

add_executable(mapping_program programs/mapping_program.cpp)
target_link_libraries(mapping_program PRIVATE fairfetch_shared Threads::Threads)
