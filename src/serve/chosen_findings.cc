#include "serve/chosen_findings.h"

#include "flows/number.h"
#include "serve/finding_view.h"

namespace tidecp::serve {

using findings::Packed;

std::optional<std::set<uint64_t>> wanted_findings(const Body& body, const flows::Schema& schema) {
  const json::value* field = body.fields().if_contains("findings");
  if (field == nullptr || field->is_null() || *field == false) return std::nullopt;
  if (!schema.is_flows()) throw Error(Code::kInvalid, "only a tensor of flows has findings");
  std::set<uint64_t> ids;
  if (*field == true) return ids;
  for (const std::string& text :
       field->is_array() ? *body.list("findings") : std::vector<std::string>()) {
    ids.insert(flows::parse_number<uint64_t>(text).value_or(0));
  }
  if (ids.empty() || ids.contains(0)) {
    throw Error(Code::kInvalid, "findings must be true, false or a list of some findings' ids");
  }
  return ids;
}

std::vector<Packed> findings_of(const Services& services, const Caller& caller, const View& view,
                                std::set<uint64_t> ids, tensor::Times times) {
  const bool also_ended = times.first < view.info().window_start;
  const Version version = view.info().version;
  const bool takes_any = ids.empty();
  std::map<uint64_t, Packed> found;
  const auto scope = SiteScope::of(caller, services.networks, view.notation().sites());
  const auto offer = [&](const Packed& it) {
    if (!takes_any && !ids.contains(it.id)) return;
    std::optional<FindingView> seen = scope ? view_of(it, &*scope) : std::nullopt;
    if (scope && !seen) return;
    ids.erase(it.id);
    found.emplace(it.id, seen && seen->is_part ? span_of_part(it, *std::move(seen)) : it);
  };
  view.findings().for_each_in(version, offer);
  for (const findings::Revision& it : view.findings().history().all()) {
    const bool has_expired = it.until <= version && it.cause == findings::Cause::kExpired;
    if (!takes_any || (also_ended && has_expired)) offer(it.finding);
  }
  if (!ids.empty()) throw Error(Code::kNotFound, "no finding {} is remembered", *ids.begin());
  const auto all = std::views::values(found);
  return {all.begin(), all.end()};
}

}  // namespace tidecp::serve
