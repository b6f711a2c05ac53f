#pragma once

#include <algorithm>
#include <memory>
#include <ranges>
#include <utility>
#include <vector>

namespace tidecp::findings {

// A list whose copies share all that they have not changed, so that to copy it and change a few
// items costs little however long it is. A change invalidates pointers into this copy only.
template <class T>
class Pages {
 public:
  auto all() const {
    const auto items = [](const auto& page) -> const Page& { return *page; };
    return pages_ | std::views::transform(items) | std::views::join;
  }

  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }

  void push_back(T item) {
    if (pages_.empty() || pages_.back()->size() == kPageItems)
      pages_.push_back(std::make_shared<Page>());
    own(pages_.size() - 1).push_back(std::move(item));
    ++size_;
  }

  // These are for a list whose items have an ascending id().
  const T* find(uint64_t id) const {
    const auto [page, place] = locate(id);
    return page < pages_.size() && (*pages_[page])[place].id() == id ? &(*pages_[page])[place]
                                                                     : nullptr;
  }
  T& edit(uint64_t known_id) {
    const auto [page, place] = locate(known_id);
    return own(page)[place];
  }
  // Calls visit(item) from the first with that id or a later one, for as long as it returns true.
  template <class Visit>
  void visit_from(uint64_t id, Visit visit) const {
    for (auto [page, place] = locate(id); page < pages_.size(); ++page, place = 0) {
      for (const T& item : *pages_[page] | std::views::drop(place)) {
        if (!visit(item)) return;
      }
    }
  }

  template <class Change>
  void edit_all(Change change) {
    for (size_t page = 0; page < pages_.size(); ++page) std::ranges::for_each(own(page), change);
  }

  // Pages that then fit into one are joined.
  template <class Test>
  void erase_if(Test test) {
    std::vector<std::shared_ptr<Page>> before = std::exchange(pages_, {});
    for (std::shared_ptr<Page>& page : before) {
      pages_.push_back(std::move(page));
      const size_t last = pages_.size() - 1;
      if (std::ranges::any_of(*pages_[last], test)) size_ -= std::erase_if(own(last), test);
      if (last > 0 && pages_[last - 1]->size() + pages_[last]->size() <= kPageItems) {
        std::ranges::copy(*pages_[last], std::back_inserter(own(last - 1)));
        pages_.pop_back();
      } else if (pages_[last]->empty()) {
        pages_.pop_back();
      }
    }
  }

  void drop_first(size_t count) {
    size_ -= count;
    auto page = pages_.begin();
    for (; count > 0 && (*page)->size() <= count; ++page) count -= (*page)->size();
    pages_.erase(pages_.begin(), page);
    if (count == 0) return;
    Page& first = own(0);
    first.erase(first.begin(), first.begin() + static_cast<ptrdiff_t>(count));
  }

 private:
  using Page = std::vector<T>;
  static constexpr size_t kPageItems = 256;

  Page& own(size_t page) {
    if (pages_[page].use_count() > 1) pages_[page] = std::make_shared<Page>(*pages_[page]);
    return *pages_[page];
  }

  std::pair<size_t, size_t> locate(uint64_t id) const {
    const auto page =
        std::ranges::lower_bound(pages_, id, {}, [](const auto& it) { return it->back().id(); });
    if (page == pages_.end()) return {pages_.size(), 0};
    return {page - pages_.begin(),
            std::ranges::lower_bound(**page, id, {}, &T::id) - (*page)->begin()};
  }

  std::vector<std::shared_ptr<Page>> pages_;  // None is empty.
  size_t size_ = 0;
};

}  // namespace tidecp::findings
