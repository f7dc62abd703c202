#include "base/warmer.h"

#include <algorithm>

#include "base/shared_memory.h"

namespace ff {
namespace {

constexpr int kAdviseCollapse = 25;  // MADV_COLLAPSE, which glibc 2.36 doesn't name.

thread_local Warmer* collecting = nullptr;

// It holds up those that change the address space, so it must be short.
void warm(std::span<std::byte> bytes, bool is_shared) {
  if (is_shared) {
    madvise(bytes.data(), 1, MADV_POPULATE_READ);  // A collapse needs one page to be there.
    madvise(bytes.data(), bytes.size(), kAdviseCollapse);
  }
  madvise(bytes.data(), bytes.size(), MADV_POPULATE_WRITE);
}

}  // namespace

Warmer::Scope::Scope(Warmer& warmer) { collecting = &warmer; }
Warmer::Scope::~Scope() { collecting = nullptr; }

std::shared_ptr<const MemoryMap> Warmer::allocate(std::size_t bytes) {
  auto memory = std::make_shared<const MemoryMap>(bytes);
  if (collecting != nullptr) collecting->add({memory->bytes(), memory});
  return memory;
}

void Warmer::add(const MemoryMap& shared, std::size_t begin, std::size_t end) {
  begin -= begin % kHugePage;
  end = std::min((end + kHugePage - 1) / kHugePage * kHugePage, shared.size());
  add({shared.bytes().subspan(begin, end - begin)});
}

void Warmer::add(Part part) {
  const std::lock_guard lock(mutex_);
  parts_.push_back(std::move(part));
  added_.notify_one();
}

void Warmer::start(bool stays) {
  thread_ = std::jthread([this, stays](const std::stop_token& stop) { run(stop, stays); });
}

void Warmer::run(const std::stop_token& stop, bool stays) {
  std::unique_lock lock(mutex_);
  while (added_.wait(lock, stop, [&] { return !parts_.empty() || !stays; }) && !parts_.empty() &&
         !stop.stop_requested()) {
    Part part = std::move(parts_.front());
    parts_.pop_front();
    lock.unlock();
    const std::size_t step = std::min(kHugePage, part.bytes.size());
    warm(part.bytes.first(step), !part.owner);
    part.bytes = part.bytes.subspan(step);
    lock.lock();
    if (!part.bytes.empty()) parts_.push_back(std::move(part));
  }
}

}  // namespace ff
