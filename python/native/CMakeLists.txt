# The package's compiled parts. They lie beside the library, where the package looks for all.
add_library(fairfetch_rows MODULE rows.cpp table_reads.cpp table_writes.cpp owner.cpp step.cpp
  bag_lookups.cpp bags.cpp)
target_include_directories(fairfetch_rows PRIVATE ../../src)
target_include_directories(fairfetch_rows SYSTEM PRIVATE ${python_INCLUDE_DIRS})
target_link_libraries(fairfetch_rows PRIVATE fairfetch::fairfetch)
# For the loops over bags alone, which need none of that library's dependencies.
target_link_libraries(fairfetch_rows PRIVATE $<TARGET_FILE:ff_protocol>)
set_target_properties(fairfetch_rows PROPERTIES PREFIX "" OUTPUT_NAME _rows SUFFIX .abi3.so
  LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib/fairfetch INSTALL_RPATH $ORIGIN/..)

add_library(fairfetch_kernels MODULE kernels.cpp long_call.cpp
  column.cpp csr.cpp graph_lists.cpp graph_samples.cpp graph_walks.cpp row_reuse.cpp steps.cpp)
target_include_directories(fairfetch_kernels SYSTEM PRIVATE ${python_INCLUDE_DIRS})
target_include_directories(fairfetch_kernels PRIVATE ../../src)
target_link_libraries(fairfetch_kernels PRIVATE fairfetch::fairfetch)
# For the optimizers' rules alone, which need none of that library's dependencies.
target_link_libraries(fairfetch_kernels PRIVATE $<TARGET_FILE:ff_protocol>)
set_target_properties(fairfetch_kernels PROPERTIES PREFIX "" OUTPUT_NAME _kernels
  LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib/fairfetch INSTALL_RPATH $ORIGIN/..)

# Hidden visibility leaves the standard library's templates exported.
foreach(module fairfetch_rows fairfetch_kernels)
  target_link_options(${module} PRIVATE
    LINKER:--version-script=${PROJECT_SOURCE_DIR}/src/preload/exports.map)
endforeach()

# Only the wheel has it.
add_executable(fairfetch_launcher launcher.cpp)
set_target_properties(fairfetch_launcher PROPERTIES OUTPUT_NAME launcher
  RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib/fairfetch)

add_dependencies(fairfetch fairfetch_rows fairfetch_kernels fairfetch_launcher)
install(TARGETS fairfetch_rows fairfetch_kernels DESTINATION lib/fairfetch COMPONENT runtime)
