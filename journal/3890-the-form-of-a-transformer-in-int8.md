# 3890. The form of a transformer in int8
