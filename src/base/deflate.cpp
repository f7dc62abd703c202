#include "base/deflate.h"

#include <isa-l/igzip_lib.h>

#include <memory>
#include <vector>

#include "base/error.h"

namespace ff {
namespace {

template <typename Stream>
void connect(Stream& stream, std::string_view in, std::string& out) {
  stream.next_in = reinterpret_cast<std::uint8_t*>(const_cast<char*>(in.data()));
  stream.avail_in = in.size();
  stream.next_out = reinterpret_cast<std::uint8_t*>(out.data());
  stream.avail_out = out.size();
}

}  // namespace

std::string deflate(std::string_view text) {
  std::string out(2 * text.size() + ISAL_DEF_MAX_HDR_SIZE, '\0');
  std::vector<std::uint8_t> scratch(ISAL_DEF_LVL2_DEFAULT);
  const auto stream = std::make_unique<isal_zstream>();
  isal_deflate_stateless_init(stream.get());
  stream->level = 2;
  stream->level_buf = scratch.data();
  stream->level_buf_size = scratch.size();
  connect(*stream, text, out);
  if (isal_deflate_stateless(stream.get()) != COMP_OK) fail(FF_INTERNAL, "can't deflate");
  out.resize(stream->total_out);
  return out;
}

std::string inflate(std::string_view deflated, std::size_t size) {
  std::string out(size, '\0');
  const auto state = std::make_unique<inflate_state>();
  isal_inflate_init(state.get());
  connect(*state, deflated, out);
  if (isal_inflate_stateless(state.get()) != ISAL_DECOMP_OK || state->total_out != size) {
    fail(FF_CORRUPT, "deflated data is damaged");
  }
  return out;
}

}  // namespace ff
