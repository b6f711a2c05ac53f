#include "cluster/ledger/versions.h"

namespace tidecp::ledger {
namespace {

// Values are compared too, so that equal states give equal bytes however they came about.
template <class T>
void put_field(wire::Writer& writer, const Shared<T>& field, const Shared<T>& before) {
  const bool same =
      field.pointer() == before.pointer() || wire::encode(field) == wire::encode(before);
  writer.put(same);
  if (!same) writer.put(field);
}

template <class T>
void put_field(wire::Writer& writer, const T& field, const T& /*before*/) {
  writer.put(field);
}

}  // namespace

void Versions::write(wire::Writer& writer) const {
  writer.put(size());
  Shared<Published> before;
  for (const Retained& retained : std::views::values(*this)) {
    boost::pfr::for_each_field(*retained.published, [&](const auto& field, auto place) {
      put_field(writer, field, boost::pfr::get<decltype(place)::value>(*before));
    });
    writer.put(retained.pins);
    before = retained.published;
  }
}

Versions Versions::read(wire::Reader& reader) {
  Versions versions;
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

}  // namespace tidecp::ledger
