# Loaded into other people's programs, so it needs only the C library, and is never sanitized.
file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_library(fairfetch_preload MODULE ${sources} ../base/packet.cpp
  ../mapping/areas.cpp ../mapping/evictor.cpp ../mapping/extents.cpp ../mapping/extractor.cpp
  ../mapping/fence.cpp ../mapping/fingerprint.cpp ../mapping/last_thread.cpp
  ../mapping/readable.cpp ../mapping/secluded.cpp ../mapping/userfault.cpp)
target_compile_definitions(fairfetch_preload PRIVATE FF_IN_PRELOAD)
target_include_directories(fairfetch_preload PRIVATE .. ${PROJECT_SOURCE_DIR}/include)
target_link_libraries(fairfetch_preload PRIVATE fmt::fmt-header-only)
target_compile_options(fairfetch_preload PRIVATE -fno-sanitize=all -fno-builtin-malloc)
# Debian's Valgrind gives up on the newer debugging information of Clang.
target_compile_options(fairfetch_preload PRIVATE $<$<CXX_COMPILER_ID:Clang>:-gdwarf-4>)
target_link_options(fairfetch_preload PRIVATE -fno-sanitize=all -static-libstdc++ -static-libgcc
  "LINKER:--wrap=malloc,--wrap=realloc,--wrap=free,--wrap=syscall"
  "LINKER:--exclude-libs=ALL,-z,now,--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map")
set_target_properties(fairfetch_preload PROPERTIES
  LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib/fairfetch)
