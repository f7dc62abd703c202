// Preloaded into the client, this breaks the promise that $PLANT names. See test_planted.py.
#include <dlfcn.h>
#include <fairfetch/bags.h>
#include <fairfetch/snapshots.h>

#include <algorithm>
#include <cstdlib>
#include <cstring>
#include <map>
#include <random>
#include <string_view>
#include <thread>
#include <vector>

namespace {

// In one call of four.
bool strikes(std::string_view bug) {
  thread_local std::minstd_rand random(std::random_device{}());
  const char* planted = std::getenv("PLANT");  // NOLINT(concurrency-mt-unsafe)
  return planted != nullptr && bug == planted && random() % 4 == 0;
}

template <typename Function>
Function* real(Function* /*like*/, const char* name) {
  return reinterpret_cast<Function*>(dlsym(RTLD_NEXT, name));
}

}  // namespace

ff_status ff_gather(ff_region* region, const uint64_t* offsets, size_t count, size_t length,
                    void* out) {
  thread_local std::map<std::pair<uint64_t, uint64_t>, std::vector<char>> first_seen;
  const ff_status status = real(ff_gather, "ff_gather")(region, offsets, count, length, out);
  auto* bytes = static_cast<char*>(out);
  const auto& old =
      first_seen.try_emplace({ff_region_id(region), offsets[0]}, bytes, bytes + length)
          .first->second;
  if (strikes("stale row") && old.size() == length) std::ranges::copy(old, bytes);
  if (strikes("zeros")) std::memset(out, 0, length);
  if (strikes("last byte wrong")) ++bytes[count * length - 1];
  return strikes("version gone") ? FF_NOT_FOUND : status;
}

ff_status ff_scatter(ff_region* region, const uint64_t* offsets, size_t count, size_t length,
                     const void* data) {
  const auto scatter = real(ff_scatter, "ff_scatter");
  const ff_status status = scatter(region, offsets, count, length, data);
  const uint64_t before = offsets[0] - std::min<uint64_t>(offsets[0], 1);
  if (strikes("neighbour touched")) scatter(region, &before, 1, 1, "x");
  if (strikes("earlier range wins")) scatter(region, offsets, 1, length, data);
  return strikes("refused but written") ? FF_TIMEOUT : status;
}

ff_status ff_scatter_add(ff_region* region, const uint64_t* offsets, size_t count, size_t length,
                         const void* data, ff_element element) {
  const auto add = real(ff_scatter_add, "ff_scatter_add");
  if (strikes("add lost")) return FF_OK;
  if (strikes("add torn")) return add(region, offsets, 1, length - sizeof(uint64_t), data, element);
  if (strikes("add repeated")) add(region, offsets, 1, length, data, element);
  return add(region, offsets, count, length, data, element);
}

ff_status ff_inherit(ff_job* job) {
  const char* planted = std::getenv("PLANT");  // NOLINT(concurrency-mt-unsafe)
  const bool is_planted = planted != nullptr && std::string_view(planted) == "nothing inherited";
  return is_planted ? FF_OK : real(ff_inherit, "ff_inherit")(job);
}

ff_status ff_step_bags(const ff_step* steps, const ff_bags* bags, size_t count) {
  const auto take = real(ff_step_bags, "ff_step_bags");
  if (strikes("step lost")) return FF_OK;
  if (strikes("step repeated")) take(steps, bags, 1);
  std::vector<ff_step> changed(steps, steps + count);
  if (strikes("state left out")) {
    changed[0].rule = FF_SGD;
    changed[0].state = nullptr;
    changed[0].learning_rate = 1;
  }
  if (!strikes("step in two calls")) return take(changed.data(), bags, count);
  take(steps, bags, 1);
  std::this_thread::sleep_for(std::chrono::milliseconds(50));
  return take(steps + 1, bags + 1, count - 1);
}

ff_status ff_pool_rows(const ff_pooling* parts, size_t count) {
  std::vector<ff_pooling> changed(parts, parts + count);
  const ff_bags& bags = parts[0].bags;
  std::vector<std::uint32_t> starts(bags.starts, bags.starts + bags.count + 1);
  if (strikes("row left out of a sum")) --starts.back();
  changed[0].bags.starts = starts.data();
  if (!std::ranges::is_sorted(starts)) changed[0] = parts[0];
  return real(ff_pool_rows, "ff_pool_rows")(changed.data(), count);
}

ff_status ff_restore(const ff_restore_part* parts, size_t count) {
  return strikes("nothing restored") ? FF_OK : real(ff_restore, "ff_restore")(parts, count);
}
