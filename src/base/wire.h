#pragma once

// Turns values into bytes and back, for peers and for files.
//
// An aggregate is its fields in order, so changing a stored struct changes its format. Integers
// are varints, floats are little-endian, and containers start with their size. A class with
// invariants supplies `void write(wire::Writer&) const` and `static T read(wire::Reader&)`.
// Decoding never trusts its input: it throws kCorrupt.

#include <array>
#include <boost/pfr/core.hpp>
#include <cstring>
#include <limits>
#include <optional>
#include <ranges>
#include <span>
#include <type_traits>
#include <variant>
#include <vector>

#include "base/error.h"
#include "base/types.h"

namespace tidecp::wire {

template <class T, template <class...> class Template>
inline constexpr bool kIsA = false;
template <template <class...> class Template, class... Args>
inline constexpr bool kIsA<Template<Args...>, Template> = true;

template <class T>
concept FixedArray = std::ranges::range<T> && requires { std::tuple_size<T>::value; };
template <class T>
concept RawVector =
    std::ranges::contiguous_range<T> && (std::is_floating_point_v<typename T::value_type> ||
                                         std::is_same_v<typename T::value_type, char> ||
                                         std::is_same_v<typename T::value_type, uint8_t>);

class Writer {
 public:
  void varint(uint64_t value) {
    for (; value >= 0x80; value >>= 7) out_.push_back(static_cast<char>(value | 0x80));
    out_.push_back(static_cast<char>(value));
  }

  void raw(const void* data, size_t size) { out_.append(static_cast<const char*>(data), size); }

  template <class T>
  void put(const T& value) {
    if constexpr (requires { value.write(*this); }) {
      value.write(*this);
    } else if constexpr (std::is_enum_v<T> || std::is_unsigned_v<T>) {
      varint(static_cast<uint64_t>(value));
    } else if constexpr (std::is_integral_v<T>) {
      varint((static_cast<uint64_t>(value) << 1) ^ static_cast<uint64_t>(int64_t{value} >> 63));
    } else if constexpr (std::is_floating_point_v<T>) {
      raw(&value, sizeof value);
    } else if constexpr (kIsA<T, std::chrono::duration>) {
      put(value.count());
    } else if constexpr (kIsA<T, std::optional>) {
      put(value.has_value());
      if (value) put(*value);
    } else if constexpr (kIsA<T, std::variant>) {
      put(value.index());
      std::visit([this](const auto& chosen) { this->put(chosen); }, value);
    } else if constexpr (kIsA<T, std::pair>) {
      put(value.first);
      put(value.second);
    } else if constexpr (FixedArray<T>) {
      for (const auto& item : value) put(item);
    } else if constexpr (RawVector<T>) {
      varint(value.size());
      raw(value.data(), value.size() * sizeof(typename T::value_type));
    } else if constexpr (std::ranges::range<T>) {
      varint(value.size());
      for (const auto& item : value) put<typename T::value_type>(item);
    } else {
      boost::pfr::for_each_field(value, [this](const auto& field) { this->put(field); });
    }
  }

  void reserve(size_t bytes) { out_.reserve(bytes); }
  size_t size() const { return out_.size(); }
  Bytes take() { return std::move(out_); }

 private:
  Bytes out_;
};

// Borrows its input.
class Reader {
 public:
  explicit Reader(BytesView in) : in_(in) {}

  uint64_t varint() {
    uint64_t value = 0;
    for (int shift = 0; shift < 64; shift += 7) {
      const auto byte = static_cast<uint8_t>(raw(1)[0]);
      value |= uint64_t{byte & 0x7fU} << shift;
      if (byte < 0x80) return value;
    }
    throw Error(Code::kCorrupt, "a number is too long");
  }

  BytesView raw(size_t size) {
    if (size > in_.size()) throw Error(Code::kCorrupt, "the bytes end early");
    const BytesView taken = in_.substr(0, size);
    in_.remove_prefix(size);
    return taken;
  }

  // The number that starts a stored format. `oldest` stays at the first one that was released.
  uint32_t format(std::string_view what, uint32_t oldest, uint32_t newest,
                  Code code = Code::kCorrupt) {
    const auto found = get<uint32_t>();
    if (oldest <= found && found <= newest) return found;
    throw Error(code, "{} has format {}, and the {} that this release reads is {}", what, found,
                found < oldest ? "oldest" : "newest", found < oldest ? oldest : newest);
  }

  // A container's size, which cannot exceed what the remaining bytes could hold.
  size_t count(size_t least_item_bytes = 1) {
    const uint64_t size = varint();
    if (size > in_.size() / least_item_bytes) throw Error(Code::kCorrupt, "a list is too long");
    return size;
  }

  template <class T>
  T get() {
    if constexpr (requires { T::read(*this); }) {
      return T::read(*this);
    } else if constexpr (std::is_enum_v<T>) {
      return static_cast<T>(get<std::make_unsigned_t<T>>());
    } else if constexpr (std::is_unsigned_v<T>) {
      const uint64_t value = varint();
      if (value > std::numeric_limits<T>::max()) throw Error(Code::kCorrupt, "a number is too big");
      return static_cast<T>(value);
    } else if constexpr (std::is_integral_v<T>) {
      const uint64_t value = varint();
      return static_cast<T>((value >> 1) ^ (0 - (value & 1)));
    } else if constexpr (std::is_floating_point_v<T>) {
      T value;
      raw(sizeof value).copy(reinterpret_cast<char*>(&value), sizeof value);
      return value;
    } else if constexpr (kIsA<T, std::chrono::duration>) {
      return T(get<typename T::rep>());
    } else if constexpr (kIsA<T, std::optional>) {
      return get<bool>() ? T(get<typename T::value_type>()) : std::nullopt;
    } else if constexpr (kIsA<T, std::variant>) {
      return get_alternative<T>(varint());
    } else if constexpr (kIsA<T, std::pair>) {
      return T{get<std::remove_const_t<typename T::first_type>>(), get<typename T::second_type>()};
    } else if constexpr (std::ranges::range<T>) {
      return get_container<T>();
    } else {
      T value{};
      boost::pfr::for_each_field(value,
                                 [this]<class Field>(Field& field) { field = this->get<Field>(); });
      return value;
    }
  }

  BytesView rest() const { return in_; }

 private:
  template <class T, size_t I = 0>
  T get_alternative(uint64_t index) {
    if constexpr (I == std::variant_size_v<T>) {
      throw Error(Code::kCorrupt, "unknown kind {}", index);
    } else {
      if (index != I) return get_alternative<T, I + 1>(index);
      return T(std::in_place_index<I>, get<std::variant_alternative_t<I, T>>());
    }
  }

  template <class T>
  T get_container() {
    using Item = typename T::value_type;
    T items{};
    if constexpr (FixedArray<T>) {
      for (auto& item : items) item = get<Item>();
    } else if constexpr (RawVector<T>) {
      items.resize(count(sizeof(Item)));
      const BytesView bytes = raw(items.size() * sizeof(Item));
      if (!bytes.empty()) std::memcpy(items.data(), bytes.data(), bytes.size());
    } else {
      for (size_t left = count(); left > 0; --left) items.insert(items.end(), get<Item>());
    }
    return items;
  }

  BytesView in_;
};

template <class T>
Bytes encode(const T& value) {
  Writer writer;
  writer.put(value);
  return writer.take();
}

template <class T>
T decode(BytesView bytes) {
  Reader reader(bytes);
  T value = reader.get<T>();
  if (!reader.rest().empty()) throw Error(Code::kCorrupt, "bytes are left over");
  return value;
}

// The same for a message between nodes, which a later release may have given more fields.
template <class T>
T decode_message(BytesView bytes) {
  return Reader(bytes).get<T>();
}

// A field that a message gained at its end. From an earlier release it has its default value.
template <class T>
struct Added {
  T value{};

  void write(Writer& writer) const { writer.put(value); }
  static Added read(Reader& reader) { return {reader.rest().empty() ? T{} : reader.get<T>()}; }
};

}  // namespace tidecp::wire
