# fairfetch_module(NAME DEPENDENCY...) builds the current folder's sources as the library ff_NAME.
function(fairfetch_module name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp *.h)
  add_library(ff_${name} STATIC ${sources})
  set_target_properties(ff_${name} PROPERTIES LINKER_LANGUAGE CXX)
  target_link_libraries(ff_${name} PUBLIC ${ARGN})
  fairfetch_batch(ff_${name} 14)
endfunction()
