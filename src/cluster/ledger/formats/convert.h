#pragma once

#include <algorithm>

#include "base/shared.h"

namespace tidecp::ledger {

// Copies a value into its counterpart in another format. Structs correspond field by field, in
// order. The last fields of the longer one are left out, or keep their defaults, so a field that is
// added at a struct's end needs nothing here.
template <class From, class To>
void convert(const From& from, To& to) {
  if constexpr (std::is_same_v<From, To>) {
    to = from;
  } else if constexpr (std::is_enum_v<From> || std::is_enum_v<To>) {
    to = static_cast<To>(from);
  } else if constexpr (wire::kIsA<To, std::optional>) {
    from ? convert(*from, to.emplace()) : to.reset();
  } else if constexpr (wire::kIsA<To, Shared>) {
    std::remove_cvref_t<decltype(*to)> value;
    convert(*from, value);
    to = To(std::move(value));
  } else if constexpr (wire::FixedArray<To>) {
    std::copy_n(from.begin(), std::min(from.size(), to.size()), to.begin());
  } else if constexpr (requires { typename To::mapped_type; }) {
    to.clear();
    for (const auto& [key, value] : from) convert(value, to.try_emplace(to.end(), key)->second);
  } else if constexpr (std::ranges::range<To>) {
    to.clear();
    for (const auto& item : from) convert(item, to.emplace_back());
  } else {
    static_assert(std::is_class_v<From> && std::is_class_v<To>, "a stored field changed its type");
    constexpr size_t kFields =
        std::min(boost::pfr::tuple_size_v<From>, boost::pfr::tuple_size_v<To>);
    [&]<size_t... Place>(std::index_sequence<Place...>) {
      (convert(boost::pfr::get<Place>(from), boost::pfr::get<Place>(to)), ...);
    }(std::make_index_sequence<kFields>());
  }
}

}  // namespace tidecp::ledger
