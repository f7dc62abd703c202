#pragma once

#include <memory>
#include <vector>

namespace ff::net {

// Each thread's spare buffers. A connection holds one only while bytes wait in it, so an idle
// connection costs no buffer and a busy thread keeps reusing warm memory.
template <typename Buffer>
class Pool {
 public:
  static std::unique_ptr<Buffer> take() {
    auto& all = spares();
    if (all.empty()) return std::make_unique<Buffer>();
    auto buffer = std::move(all.back());
    all.pop_back();
    return buffer;
  }
  static void give(std::unique_ptr<Buffer> buffer) {
    if (spares().size() < kMaxSpares && buffer->capacity() <= kMaxSpareBytes) {
      spares().push_back(std::move(buffer));
    }
  }

 private:
  static constexpr std::size_t kMaxSpares = 32;
  static constexpr std::size_t kMaxSpareBytes = std::size_t{1} << 20;

  static std::vector<std::unique_ptr<Buffer>>& spares() {
    thread_local std::vector<std::unique_ptr<Buffer>> all;
    return all;
  }
};

}  // namespace ff::net
