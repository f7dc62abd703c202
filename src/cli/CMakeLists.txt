add_library(ff_command STATIC command.cpp)
target_compile_definitions(ff_command PRIVATE FAIRFETCH_VERSION="${PROJECT_VERSION}")
target_link_libraries(ff_command PUBLIC ff_base CLI11::CLI11)

# fairfetch_program(NAME LIBRARY...) builds the current folder's commands as one program.
function(fairfetch_program name)
  # Commands register themselves, and Z to A here lists them from A to Z in the help.
  file(GLOB sources CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} *.cpp)
  list(REMOVE_ITEM sources command.cpp)
  list(REVERSE sources)
  add_executable(${name} ${sources})
  target_link_libraries(${name} PRIVATE ff_command ${ARGN})
  fairfetch_batch(${name} 14)
endfunction()

fairfetch_program(fairfetch ff_table ff_mapping ff_mount ff_cluster)
add_dependencies(fairfetch fairfetch_preload fairfetch_lab)
