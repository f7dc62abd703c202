// What Abseil's hash tables need outside their headers, by the contracts that those state. Debian's
// archives were compiled without -fPIC, so they can't go into a shared library. Other releases of
// Abseil differ inside, and a build with one of them links its shared libraries.
#include <absl/container/internal/raw_hash_set.h>
#include <absl/hash/hash.h>

#include <algorithm>

#if ABSL_LTS_RELEASE_VERSION == 20220623
namespace absl {  // NOLINT(modernize-concat-nested-namespaces): the macro opens one between them.
ABSL_NAMESPACE_BEGIN

const void* const hash_internal::MixingHashState::kSeed = static_cast<const void*>(&kSeed);

namespace container_internal {

alignas(16) const ctrl_t kEmptyGroup[16] = {
    ctrl_t::kSentinel, ctrl_t::kEmpty, ctrl_t::kEmpty, ctrl_t::kEmpty,
    ctrl_t::kEmpty,    ctrl_t::kEmpty, ctrl_t::kEmpty, ctrl_t::kEmpty,
    ctrl_t::kEmpty,    ctrl_t::kEmpty, ctrl_t::kEmpty, ctrl_t::kEmpty,
    ctrl_t::kEmpty,    ctrl_t::kEmpty, ctrl_t::kEmpty, ctrl_t::kEmpty};

void ConvertDeletedToEmptyAndFullToDeleted(ctrl_t* ctrl, size_t capacity) {
  for (size_t i = 0; i < capacity; i += Group::kWidth) {
    Group(ctrl + i).ConvertSpecialToEmptyAndFullToDeleted(ctrl + i);
  }
  ctrl[capacity] = ctrl_t::kSentinel;
  std::copy_n(ctrl, NumClonedBytes(), ctrl + capacity + 1);
}

template FindInfo find_first_non_full(const ctrl_t*, size_t, size_t);

}  // namespace container_internal
ABSL_NAMESPACE_END
}  // namespace absl
#endif
