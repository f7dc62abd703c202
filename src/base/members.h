// Reaches every member of a plain struct, so that a format can't forget one that is added later.
#pragma once

#include <tuple>

namespace ff {
namespace detail {

struct AnyMember {
  template <typename T>
  operator T() const;  // NOLINT(google-explicit-constructor)
};

template <typename T, typename... Known>
constexpr std::size_t count_members() {
  if constexpr (requires { T{Known{}..., AnyMember{}}; }) {
    return count_members<T, Known..., AnyMember>();
  } else {
    return sizeof...(Known);
  }
}

}  // namespace detail

// References to the members of an aggregate, in order.
template <typename T>
auto members_of(T& value) {
  constexpr std::size_t kCount = detail::count_members<std::remove_const_t<T>>();
#define FF_TIE_IF(count, ...)        \
  if constexpr (kCount == (count)) { \
    auto& [__VA_ARGS__] = value;     \
    return std::tie(__VA_ARGS__);    \
  }
  FF_TIE_IF(1, a)
  FF_TIE_IF(2, a, b)
  FF_TIE_IF(3, a, b, c)
  FF_TIE_IF(4, a, b, c, d)
  FF_TIE_IF(5, a, b, c, d, e)
  FF_TIE_IF(6, a, b, c, d, e, f)
  FF_TIE_IF(7, a, b, c, d, e, f, g)
  FF_TIE_IF(8, a, b, c, d, e, f, g, h)
  FF_TIE_IF(9, a, b, c, d, e, f, g, h, i)
  FF_TIE_IF(10, a, b, c, d, e, f, g, h, i, j)
  FF_TIE_IF(11, a, b, c, d, e, f, g, h, i, j, k)
  FF_TIE_IF(12, a, b, c, d, e, f, g, h, i, j, k, l)
  FF_TIE_IF(13, a, b, c, d, e, f, g, h, i, j, k, l, m)
  FF_TIE_IF(14, a, b, c, d, e, f, g, h, i, j, k, l, m, n)
  FF_TIE_IF(15, a, b, c, d, e, f, g, h, i, j, k, l, m, n, o)
  FF_TIE_IF(16, a, b, c, d, e, f, g, h, i, j, k, l, m, n, o, p)
#undef FF_TIE_IF
}

}  // namespace ff
