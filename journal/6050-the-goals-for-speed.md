# 6050. The goals for speed, one by one
