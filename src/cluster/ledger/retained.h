#pragma once

#include <map>

#include "base/shared.h"

namespace tidecp::ledger {

template <class Published>
struct RetainedOf {
  Shared<Published> published;
  uint32_t pins = 0;
};

// Versions by their numbers. Their encoding leaves out what each shares with the one before it,
// such as its placement, which is most of a version on a large cluster. Formats 4 to 6 use it.
template <class Published>
struct VersionsOf : std::map<Version, RetainedOf<Published>> {
  void write(wire::Writer& writer) const {
    writer.put(this->size());
    Shared<Published> before;
    for (const auto& retained : std::views::values(*this)) {
      boost::pfr::for_each_field(*retained.published, [&](const auto& field, auto place) {
        put_field(writer, field, boost::pfr::get<decltype(place)::value>(*before));
      });
      writer.put(retained.pins);
      before = retained.published;
    }
  }

  static VersionsOf read(wire::Reader& reader) {
    VersionsOf versions;
    Published published;
    for (size_t left = reader.count(); left > 0; --left) {
      boost::pfr::for_each_field(published, [&]<class Field>(Field& field) {
        const bool same = wire::kIsA<Field, Shared> && reader.get<bool>();
        if (!same) field = reader.get<Field>();
      });
      versions[published.version] = {Shared(published), reader.get<uint32_t>()};
    }
    return versions;
  }

 private:
  // Values are compared too, so that equal states give equal bytes however they came about.
  template <class Field>
  static void put_field(wire::Writer& writer, const Field& field, const Field& before) {
    if constexpr (wire::kIsA<Field, Shared>) {
      const bool same =
          field.pointer() == before.pointer() || wire::encode(field) == wire::encode(before);
      writer.put(same);
      if (same) return;
    }
    writer.put(field);
  }
};

}  // namespace tidecp::ledger
