#pragma once

#include <boost/intrusive/list.hpp>

namespace bootcache {

// Base class of an IntrusiveList element. An element removes itself when it is destroyed.
using IntrusiveListHook =
    boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;
template <typename T>
using IntrusiveList = boost::intrusive::list<T, boost::intrusive::constant_time_size<false>>;

}  // namespace bootcache
